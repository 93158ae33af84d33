openapi: 3.0.3
info:
  title: epochlog
  version: "1"
  license: {name: Apache-2.0}
  description: |
    Every request needs a client certificate of the cluster (mutual TLS 1.3).
    `x-role` is the lowest role that may call an operation: admin includes writer, writer includes
    reader, and reader includes monitor. `any` also admits nodes and witnesses.
    `x-served-by` lists the kinds of process that have the route.

    An operation with `x-log-path` concerns the log `default`, and on a data node or under /v1 it serves any log at that
    path. There it also takes the query parameter `log_id`, and fails with 410 log_deleted unless the log of that name
    has that ID. A name that no log has gets 404 unknown_log. A data node without a replica of the log answers a
    request for data with 421 not_primary, and names the primary and the replicas.

    Responses may gain fields. Unknown or repeated query parameters and fields of a request are refused.
servers:
  - url: https://{address}
    variables:
      address: {default: "main-1.example.org:7400", description: The address of a data node or witness.}
tags: [{name: data}, {name: administration}, {name: monitoring}]

paths:
  /v1/producers:
    post:
      operationId: createProducer
      x-log-path: /v1/logs/{log}/producers
      summary: Get a producer, which makes appends safe to retry
      description: |
        Send to the primary. The token is valid across failovers, until the producer has been idle for
        an hour or is no longer among the 65,536 most recently active ones.
      tags: [data]
      x-role: writer
      x-served-by: [node]
      responses:
        "200":
          description: A new producer.
          content:
            application/json:
              schema: {type: object, required: [producer], properties: {producer: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/records:
    post:
      operationId: appendRecords
      x-log-path: /v1/logs/{log}/records
      summary: Append one record or an atomic batch
      description: |
        Send to the primary. Only status 200 means saved. Any other response without
        `"outcome": "refused"`, and no response at all, leaves the outcome unknown.
        A body holds at most 45 MiB, and its records at most 33 MiB together.
      tags: [data]
      x-role: writer
      x-served-by: [node]
      parameters:
        - {name: producer, in: query, schema: {type: string}, description: A token from createProducer. Needs sequence.}
        - name: sequence
          in: query
          schema: {type: integer, format: int64, minimum: 1}
          description: |
            Higher for each new append of the producer, and the same, with the same body, for a retry.
            A producer has one append in flight.
        - name: after
          in: query
          schema: {$ref: "#/components/schemas/Cursor"}
          description: |
            Append only if the log ends with this record. Fails with conflict if it ends at another offset,
            and with diverged if it ends there with another record. Excludes expected_offset.
        - name: expected_offset
          in: query
          schema: {$ref: "#/components/schemas/Offset"}
          description: Append only if the first record gets this offset. Fails with diverged if an override may have reused offsets.
        - name: writer_token
          in: query
          schema: {$ref: "#/components/schemas/WriterToken"}
          description: Required by a log with a writer fence. Fails with writer_fenced unless it is the log's current token.
        - name: timeout
          in: query
          schema: {type: string, default: 10s}
          description: How long to wait for the append to be saved. At most 1m.
        - $ref: "#/components/parameters/ContentDigest"
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, description: One record.}
          application/vnd.epochlog.records:
            schema: {type: string, format: binary, description: "For each record, a big-endian 32-bit length and that many bytes."}
          application/json:
            schema:
              type: object
              required: [records]
              additionalProperties: false
              properties:
                records:
                  type: array
                  minItems: 1
                  items:
                    type: object
                    minProperties: 1
                    maxProperties: 1
                    additionalProperties: false
                    properties:
                      text: {type: string, description: Stored as UTF-8.}
                      base64: {type: string, format: byte}
      responses:
        "200":
          description: The records are saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/AppendResponse"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: readRecords
      x-log-path: /v1/logs/{log}/records
      summary: Read or follow saved records, on any data node
      tags: [data]
      x-role: reader
      x-served-by: [node]
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Offset"}, description: The default is the first retained offset.}
        - name: after
          in: query
          schema: {$ref: "#/components/schemas/Cursor"}
          description: Resume after this record, or fail with diverged if the log no longer has it. Excludes from and since.
        - {name: count, in: query, schema: {type: integer, format: int64, minimum: 1}, description: End after at most this many records.}
        - {name: follow, in: query, schema: {type: boolean}, description: Wait for new records instead of ending at the saved offset.}
        - name: encoding
          in: query
          schema: {type: string, enum: [base64, text, binary], default: base64}
          description: With text, a record that is valid UTF-8 has the field text, and any other has base64. With binary, the response is application/vnd.epochlog.stream.
        - name: since
          in: query
          schema: {type: string}
          description: In place of from, the first record at or after this RFC 3339 time, or this age (90m).
        - name: previous_term
          in: query
          schema: {type: integer, format: int64}
          description: The term of the record before from. The code is diverged if a failover with data loss replaced that record.
        - name: previous_cluster
          in: query
          schema: {type: string}
          description: The header Epochlog-Cluster of the response that had the record before from. The code is diverged if this is another cluster, which did not inherit that record.
        - $ref: "#/components/parameters/MinOffset"
        - $ref: "#/components/parameters/MaxLag"
        - $ref: "#/components/parameters/AllowUnconfirmed"
      responses:
        "200":
          description: |
            One JSON object on each line. The read is complete only if the last line has the type end.
            After a line of the type error, the connection closes without the final chunk.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/RecordLine"
                  - $ref: "#/components/schemas/ProgressLine"
                  - $ref: "#/components/schemas/FinalLine"
            application/vnd.epochlog.stream:
              schema:
                type: string
                format: binary
                description: |
                  Frames, each a big-endian 32-bit length and that many bytes. A frame is a record, unless the highest bit of
                  its length is set. It then holds a RecordsLine, a ProgressLine or a FinalLine.
        default: {$ref: "#/components/responses/Error"}

  /v1/records/{offset}:
    get:
      operationId: readRecord
      x-log-path: /v1/logs/{log}/records/{offset}
      summary: Read the bytes of one saved record, on any data node
      tags: [data]
      x-role: reader
      x-served-by: [node]
      parameters:
        - {name: offset, in: path, required: true, schema: {$ref: "#/components/schemas/Offset"}}
        - $ref: "#/components/parameters/MinOffset"
        - $ref: "#/components/parameters/MaxLag"
        - $ref: "#/components/parameters/AllowUnconfirmed"
      responses:
        "200":
          description: The record.
          headers:
            Epochlog-Crc32: {schema: {type: integer, format: int64}, description: "The CRC-32 of the record, as in zlib."}
            Epochlog-Cursor: {schema: {$ref: "#/components/schemas/Cursor"}}
            Epochlog-Term: {schema: {type: integer}}
            Epochlog-Time: {schema: {type: string, format: date-time}}
            Epochlog-Continued: {schema: {type: boolean}, description: Present if the next record was stored atomically with this one.}
            Epochlog-Lag-Records: {schema: {type: integer}}
            Epochlog-Lag-Bytes: {schema: {type: integer}}
            Epochlog-Lag-Seconds: {schema: {type: number}, description: Absent if unknown.}
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/consumers:
    get:
      operationId: listConsumers
      x-log-path: /v1/logs/{log}/consumers
      summary: List the named consumers, on the primary
      description: The list is linearizable.
      tags: [data]
      x-role: reader
      x-served-by: [node]
      responses:
        "200":
          description: The result is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerList"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/consumers/{consumer}:
    post:
      operationId: createConsumer
      x-log-path: /v1/logs/{log}/consumers/{consumer}
      summary: Create or reset a named consumer, on the primary
      description: It needs the right to trim. Without reset, an existing consumer stays as it is.
      tags: [data]
      x-role: writer
      x-served-by: [node]
      parameters:
        - $ref: "#/components/parameters/Consumer"
        - $ref: "#/components/parameters/ConsumerRevision"
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerSettings"}}}
      responses:
        "200":
          description: The result is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerReply"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteConsumer
      x-log-path: /v1/logs/{log}/consumers/{consumer}
      summary: Delete a named consumer, on the primary
      description: It needs the right to trim, and succeeds if there is none.
      tags: [data]
      x-role: writer
      x-served-by: [node]
      parameters:
        - $ref: "#/components/parameters/ConsumerRevision"
        - $ref: "#/components/parameters/Consumer"
      responses:
        "200":
          description: The result is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerReply"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/consumers/{consumer}/resume:
    post:
      operationId: resumeConsumer
      x-log-path: /v1/logs/{log}/consumers/{consumer}/resume
      summary: Get a consumer's committed cursor and its id, on the primary
      description: Only its owner or an admin may. It fails with diverged from an override until a reset.
      tags: [data]
      x-role: reader
      x-served-by: [node]
      parameters:
        - $ref: "#/components/parameters/Consumer"
      responses:
        "200":
          description: The result is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerReply"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/consumers/{consumer}/commit:
    post:
      operationId: commitConsumer
      x-log-path: /v1/logs/{log}/consumers/{consumer}/commit
      summary: Advance a consumer's cursor, on the primary
      description: It fails as a resumption does, and with unknown_consumer for another id. An earlier cursor changes nothing, so a retry is safe.
      tags: [data]
      x-role: reader
      x-served-by: [node]
      parameters:
        - $ref: "#/components/parameters/Consumer"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerCommit"}}}
      responses:
        "200":
          description: The result is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerReply"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/bounds:
    get:
      operationId: getBounds
      x-log-path: /v1/logs/{log}/bounds
      summary: Get the first offset and the linearizable saved offset, from the primary
      tags: [data]
      x-role: reader
      x-served-by: [node]
      responses:
        "200":
          description: The bounds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Bounds"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/trim:
    post:
      operationId: trimLog
      x-log-path: /v1/logs/{log}/trim
      summary: Discard the history before an offset
      description: A data node answers 421 with the addresses of the witnesses.
      tags: [data]
      x-role: writer
      x-served-by: [node, witness]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TrimRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangeOutcome"}
        default: {$ref: "#/components/responses/Error"}

  /v1/writer-fence:
    post:
      operationId: fenceWriters
      x-log-path: /v1/logs/{log}/writer-fence
      summary: Take the log over from every other writer
      description: |
        Once it has returned, every append and trim without the new token fails with writer_fenced. It needs the right `fence`.
        A data node answers 421 with the addresses of the witnesses.
      tags: [data]
      x-role: writer
      x-served-by: [node, witness]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WriterFenceRequest"}}}
      responses:
        "200":
          description: The primary enforces the fence, and has saved every record before it.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriterFenceResult"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/writer-fence/cursor:
    get:
      operationId: confirmWriterFence
      x-log-path: /v1/logs/{log}/writer-fence/cursor
      summary: Wait until the primary enforces a writer fence
      description: A witness calls this on the primary, to complete fenceWriters.
      tags: [administration]
      x-role: witness
      x-served-by: [node]
      parameters:
        - {name: epoch, in: query, required: true, schema: {type: integer, format: int64}, description: The epoch of the fence.}
      responses:
        "200":
          description: The cursor of the log's last record, without a token.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriterFenceResult"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/changes:
    post:
      operationId: submitChange
      x-log-path: /v1/logs/{log}/changes
      summary: Commit or plan a configuration change
      description: |
        It returns once the change is committed; getStatus shows the data nodes carrying it out.
        A data node answers 421 with the addresses of the witnesses.
      tags: [administration]
      x-role: admin
      x-served-by: [node, witness]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/ChangeOutcome"}
        default: {$ref: "#/components/responses/Error"}

  /v1/logs:
    get:
      operationId: listLogs
      summary: Summarize the logs, from one request to each process
      tags: [administration]
      x-role: monitor
      x-served-by: [node, witness]
      parameters: [{$ref: "#/components/parameters/Pattern"}]
      responses:
        "200":
          description: The same document as `epochlog log list --json`.
          content: {application/json: {schema: {$ref: "#/components/schemas/LogList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createLogs
      summary: Create logs, or plan that
      description: |
        It returns once the logs are committed; listLogs shows when they are writable. A name that exists with the
        requested placement and policy counts as done, so a retry is safe. After a refusal, no log was created.
        A data node answers 421 with the addresses of the witnesses.
      tags: [administration]
      x-role: admin
      x-served-by: [node, witness]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CreateLogsRequest"}}}
      responses:
        "200":
          description: One entry for each name, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                properties:
                  dry_run: {type: boolean}
                  logs: {type: array, items: {$ref: "#/components/schemas/LogCreation"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/logs/{log}:
    delete:
      operationId: deleteLog
      summary: Delete a log, or plan that
      description: A data node answers 421 with the addresses of the witnesses. A retry with log_id gets 410 log_deleted.
      tags: [administration]
      x-role: admin
      x-served-by: [node, witness]
      parameters:
        - {name: log, in: path, required: true, schema: {type: string}}
        - {name: log_id, in: query, schema: {type: integer, format: int64}, description: The ID of the log. Only a dry run may omit it.}
        - {name: dry_run, in: query, schema: {type: boolean}}
        - {name: if_epoch, in: query, schema: {type: integer, format: int64}}
        - {name: reason, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/ChangeOutcome"}
        default: {$ref: "#/components/responses/Error"}

  /v1/trust-disks:
    post:
      operationId: trustWitnessDisks
      summary: Let this restarted witness continue without hearing from every other one
      description: The witnesses' part of `epochlog failover --trust-disks`.
      tags: [administration]
      x-role: admin
      x-served-by: [witness]
      parameters: [{$ref: "#/components/parameters/ContentDigest"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                restore:
                  description: The data node whose configuration a witness continues from if it finds only empty disks.
                  type: object
                  required: [node, epoch]
                  properties:
                    node: {$ref: "#/components/schemas/Endpoint"}
                    epoch: {type: integer, description: The request is refused if the node has another epoch.}
      responses:
        "200":
          description: Whether the witness needed the override.
          content: {application/json: {schema: {type: object, properties: {was_waiting: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/bootstrap:
    get:
      operationId: getBootstrapTicket
      summary: Identify this witness process, if it has never had a configuration
      description: Part of `epochlog bootstrap`.
      tags: [administration]
      x-role: admin
      x-served-by: [witness]
      responses:
        "200":
          description: The ticket, which is empty if the witness has a configuration.
          content: {application/json: {schema: {type: object, properties: {ticket: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: bootstrapWitness
      summary: Give this witness a new cluster's first configuration
      description: Part of `epochlog bootstrap`, which alone makes sure that the cluster has never run.
      tags: [administration]
      x-role: admin
      x-served-by: [witness]
      parameters: [{$ref: "#/components/parameters/ContentDigest"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ticket, configuration]
              properties:
                ticket: {type: string}
                configuration: {$ref: "#/components/schemas/Configuration"}
      responses:
        "200":
          description: The witness stores it next.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      x-log-path: /v1/logs/{log}/status
      summary: Get the status of a log and the witnesses, as this process can reach it
      tags: [administration]
      x-role: monitor
      x-served-by: [node, witness]
      responses:
        "200":
          description: The same document as `epochlog status --json`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/check:
    get:
      operationId: checkCluster
      x-log-path: /v1/logs/{log}/check
      summary: Grade the cluster's health and risks
      tags: [administration]
      x-role: monitor
      x-served-by: [node, witness]
      parameters:
        - {name: max_lag, in: query, schema: {$ref: "#/components/schemas/Duration"}, description: Warn of async standbys that lag by more.}
      responses:
        "200":
          description: The findings, of all logs unless the path names one. The HTTP status is 200 at every severity.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckReport"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/access:
    get:
      operationId: listGrants
      summary: List the grants
      description: The kinds `grant_access` and `revoke_access` of `POST /v1/changes` edit them.
      tags: [administration]
      x-role: admin
      x-served-by: [node, witness]
      parameters:
        - {name: linearizable, in: query, description: Confirm the answer with a majority. Only on a witness., schema: {type: boolean}}
      responses:
        "200":
          description: The grants that this process knows.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/GrantList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rights:
    get:
      operationId: getRights
      x-log-path: /v1/logs/{log}/rights
      summary: Get what one name was granted on the log
      description: For a service that passes the log's records on to its own clients. The caller needs the right `read`.
      tags: [administration]
      x-role: reader
      x-served-by: [node, witness]
      parameters:
        - {name: certificate, in: query, required: true, description: The name of a certificate., schema: {type: string}}
      responses:
        "200":
          description: The rights before the certificate's role is applied, and the epoch of `default` that this process knows.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/GrantedRights"}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: getHistory
      x-log-path: /v1/logs/{log}/history
      summary: List the epochs, oldest first
      description: A data node answers 421 with the addresses of the witnesses.
      tags: [administration]
      x-role: monitor
      x-served-by: [node, witness]
      responses:
        "200":
          description: The history that this witness knows.
          content:
            application/json:
              schema: {type: object, properties: {entries: {type: array, items: {$ref: "#/components/schemas/HistoryEntry"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/configuration:
    get:
      operationId: getConfiguration
      x-log-path: /v1/logs/{log}/configuration
      summary: Get the newest configuration that this process knows
      tags: [administration]
      x-role: monitor
      x-served-by: [node, witness]
      parameters:
        - {name: linearizable, in: query, schema: {type: boolean}, description: Only on a witness. Answer only once a majority has confirmed the configuration.}
      responses:
        "200":
          description: The configuration.
          content: {application/json: {schema: {$ref: "#/components/schemas/Configuration"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/process:
    get:
      operationId: getProcess
      x-log-path: /v1/logs/{log}/process
      summary: Get this process's own status, from which getStatus is assembled
      tags: [administration]
      x-role: any
      x-served-by: [node, witness]
      parameters:
        - {name: known_epoch, in: query, schema: {type: integer, format: int64}, description: Omit the configuration unless it is newer.}
        - {name: known_cluster_epoch, in: query, schema: {type: integer, format: int64}, description: Include it if its cluster_epoch is newer.}
        - {name: linearizable, in: query, schema: {type: boolean}, description: Only on a witness. Fail unless a majority confirms that the log exists.}
        - {name: clients, in: query, schema: {type: boolean}, description: "Include the clients' certificates. Only for an admin, or a monitor without grants."}
        - {name: find_serial, in: query, schema: {type: string}, description: Only for witnesses. Find the process that presents this certificate.}
      responses:
        "200":
          description: The process's status.
          content: {application/json: {schema: {$ref: "#/components/schemas/ProcessStatus"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/process/logs:
    get:
      operationId: getProcessLogs
      summary: Get what this process knows about each of its logs, from which listLogs is assembled
      tags: [administration]
      x-role: any
      x-served-by: [node, witness]
      parameters:
        - {$ref: "#/components/parameters/Pattern"}
        - {name: detail, in: query, schema: {type: boolean}, description: Add the full status of each log other than default.}
        - {name: configurations, in: query, schema: {type: boolean}, description: "With detail, add the record of each log."}
      responses:
        "200":
          description: The process's name and logs.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/segments:
    get:
      operationId: listSegments
      x-log-path: /v1/logs/{log}/segments
      summary: List the segments of this node's saved log
      tags: [administration]
      x-role: admin
      x-served-by: [node]
      responses:
        "200":
          description: The start of each segment, and the end of the last.
          content: {application/json: {schema: {$ref: "#/components/schemas/SegmentList"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/digests:
    get:
      operationId: computeDigests
      x-log-path: /v1/logs/{log}/digests
      summary: Reread ranges of this node's log from disk, as `epochlog verify` does
      tags: [administration]
      x-role: admin
      x-served-by: [node]
      parameters:
        - name: positions
          in: query
          required: true
          explode: false
          schema: {type: array, minItems: 2, maxItems: 129, items: {type: integer, format: int64}}
          description: Increasing batch boundaries. Each adjacent pair is one range.
        - {name: busy_rate, in: query, schema: {type: integer, format: int64, default: 33554432}, description: Bytes to read in a second while the log is being written.}
      responses:
        "200":
          description: One digest for each range.
          content:
            application/json:
              schema: {type: object, properties: {digests: {type: array, items: {$ref: "#/components/schemas/Digest"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/archive/check:
    get:
      operationId: checkArchive
      x-log-path: /v1/logs/{log}/archive/check
      summary: Reread the archive for about two seconds, as `epochlog verify` does
      tags: [administration]
      x-role: admin
      x-served-by: [node]
      parameters:
        - {name: from, in: query, schema: {type: integer, format: int64, default: 0}, description: The end_offset of the previous response.}
      responses:
        "200":
          description: The offsets that were read, and the ranges among them that are damaged or missing.
          content:
            application/json:
              schema:
                type: object
                properties:
                  first_offset: {$ref: "#/components/schemas/Offset"}
                  end_offset: {$ref: "#/components/schemas/Offset"}
                  segments: {type: integer}
                  read_bytes: {type: integer, format: int64}
                  finished: {type: boolean}
                  problems: {type: array, items: {type: object}}
                  gaps: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}

  /livez:
    get:
      operationId: checkLive
      summary: Passes while the process answers
      tags: [monitoring]
      x-role: monitor
      x-served-by: [node, witness]
      responses: &probeResponses
        "200":
          description: The probe passes. A failure has status 503.
          content: {application/json: {schema: {type: object, properties: {ok: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}

  /readyz:
    get:
      operationId: checkReady
      x-log-path: /v1/logs/{log}/readyz
      summary: Passes while a data node serves reads, or a witness votes
      tags: [monitoring]
      x-role: monitor
      x-served-by: [node, witness]
      responses: *probeResponses

  /primary:
    get:
      operationId: checkPrimary
      x-log-path: /v1/logs/{log}/primary
      summary: Passes if other processes confirm, now, that this node is the primary
      tags: [monitoring]
      x-role: monitor
      x-served-by: [node]
      responses: *probeResponses

  /standby:
    get:
      operationId: checkStandby
      x-log-path: /v1/logs/{log}/standby
      summary: Passes on a synchronous or async standby that serves reads
      tags: [monitoring]
      x-role: monitor
      x-served-by: [node]
      parameters:
        - $ref: "#/components/parameters/MaxLag"
      responses: *probeResponses

  /metrics:
    get:
      operationId: getMetrics
      summary: Get this process's Prometheus metrics
      tags: [monitoring]
      x-role: monitor
      x-served-by: [node, witness]
      responses:
        "200": {description: The metrics., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

  /openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: Get this document
      tags: [monitoring]
      x-role: monitor
      x-served-by: [node, witness]
      responses:
        "200": {description: This document., content: {application/yaml: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

components:
  parameters:
    Consumer: {name: consumer, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}}
    ConsumerRevision:
      name: Epochlog-Consumer-Revision
      in: header
      schema: {type: string, example: "0:0"}
      description: |
        Keeps a late copy of the request from being applied again. Send 0:0 first. After status 409 with
        the code conflict, repeat the request with the value of this header in that reply.
    ContentDigest:
      name: Content-Digest
      in: header
      schema: {type: string, example: "sha-256=:X48E9qOokqqrvdts8nOJRJN3OWDUoyWxBf7kbu9DBPE=:"}
      description: |
        The sha-256, sha-512 or crc32c of the body (RFC 9530), in the header or the trailer.
        A body that does not match is refused with the code checksum_mismatch.
    Pattern:
      name: pattern
      in: query
      schema: {type: string, default: "*", example: "lab-*"}
      description: Only the logs whose names match. It may have *, ? and ranges such as [a-c].
    MinOffset:
      name: min_offset
      in: query
      schema: {$ref: "#/components/schemas/Offset"}
      description: First wait, for a few seconds at most, until this node has the record at that offset.
    MaxLag:
      name: max_lag
      in: query
      schema: {$ref: "#/components/schemas/Duration"}
      description: Fail whenever the node cannot prove that it is at most this stale.
    AllowUnconfirmed:
      name: allow_unconfirmed
      in: query
      schema: {type: boolean}
      description: Read what the node knows to be saved, even if it has not reached the cluster since it started.

  responses:
    Error:
      description: A failure.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    ChangeOutcome:
      description: What the change did, or would do.
      content: {application/json: {schema: {$ref: "#/components/schemas/ChangeOutcome"}}}

  schemas:
    Offset: {type: integer, format: int64, minimum: 0}
    OptionalInteger: {type: integer, format: int64, nullable: true, description: Null if unknown.}
    OptionalSeconds: {type: number, nullable: true, description: Null if unknown.}
    Duration: {type: string, example: 5s}
    Severity: {type: string, enum: [ok, warning, critical]}

    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, example: not_primary}
        message: {type: string}
        outcome:
          type: string
          enum: [refused, unknown]
          description: Set for a POST or DELETE. A refused retry does not settle an earlier attempt whose outcome was unknown.
        primary: {$ref: "#/components/schemas/Endpoint"}
        replicas: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
        queued: {type: boolean, description: "A change has waited for others, or for the nodes' status. Repeat it at the same witness."}
        deleted: {type: boolean, description: The log that the request names is known to have been deleted.}
        saved_offset: {$ref: "#/components/schemas/Offset"}
    Endpoint:
      type: object
      properties:
        name: {type: string}
        address: {type: string}
    Cursor:
      type: string
      description: |
        OFFSET:TERM:CLUSTER of a record, followed by :LOG_NAME:LOG_ID in any log but `default`.
        A reader takes all that follows TERM from the header Epochlog-Cluster.
    AppendResponse:
      type: object
      required: [outcome, offset, count, cursor]
      properties:
        outcome: {type: string, enum: [saved]}
        offset: {$ref: "#/components/schemas/Offset"}
        count: {type: integer}
        cursor: {$ref: "#/components/schemas/Cursor", description: That of the last record.}
    Bounds:
      type: object
      properties:
        first_offset: {$ref: "#/components/schemas/Offset"}
        saved_offset: {$ref: "#/components/schemas/Offset"}
    ConsumerSettings:
      type: object
      description: A consumer starts at the first retained offset, unless one of from, after and at_end is set. A reset with only owner keeps the cursor.
      properties:
        from: {$ref: "#/components/schemas/Offset"}
        after: {$ref: "#/components/schemas/Cursor"}
        at_end: {type: boolean}
        owner: {type: string, description: "The name of the certificate that may resume and commit. The default is the present owner, or else the caller."}
        reset: {type: boolean, description: "Replace an existing consumer, under a new id."}
    ConsumerCommit:
      type: object
      required: [id, cursor]
      properties:
        id: {type: integer, format: int64, description: That of the resumption.}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Consumer:
      type: object
      required: [name, id, owner, state, next_offset, lag_records, held_bytes]
      properties:
        name: {type: string}
        id: {type: integer, format: int64}
        owner: {type: string}
        state: {type: string, enum: [active, hold_dropped, diverged]}
        cursor: {$ref: "#/components/schemas/Cursor"}
        next_offset: {$ref: "#/components/schemas/Offset"}
        lag_records: {type: integer, format: int64}
        held_bytes: {type: integer, format: int64, description: 0 while the history window keeps its records anyway.}
    ConsumerReply:
      type: object
      required: [changed]
      properties:
        consumer: {$ref: "#/components/schemas/Consumer"}
        changed: {type: boolean, description: False if the request was already in effect.}
    ConsumerList:
      type: object
      required: [consumers]
      properties:
        consumers: {type: array, items: {$ref: "#/components/schemas/Consumer"}}
    RecordLine:
      type: object
      required: [type, offset, cursor, term]
      properties:
        type: {type: string, enum: [record]}
        offset: {$ref: "#/components/schemas/Offset"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        term: {type: integer, format: int64}
        time: {type: string, format: date-time, description: "The primary's clock when it sequenced the record."}
        crc32: {type: integer, format: int64, description: "The CRC-32 of the record, as in zlib."}
        continued: {type: boolean, description: Present if the next record was stored atomically with this one.}
        text: {type: string}
        base64: {type: string, format: byte}
    RecordsLine:
      type: object
      description: Precedes count record frames of a binary stream.
      required: [type, offset, count, cursor, time, crc32]
      properties:
        type: {type: string, enum: [records]}
        offset: {$ref: "#/components/schemas/Offset"}
        count: {type: integer, minimum: 1}
        cursor: {$ref: "#/components/schemas/Cursor"}
        time: {type: string, format: date-time}
        continued: {type: boolean, description: "Present if the read ends inside an append, whose next record is not sent."}
        crc32: {type: integer, format: int64, description: "The CRC-32 of those frames, lengths included."}
    ProgressLine:
      type: object
      description: Sent first, after each group of records, and twice a second on an idle stream.
      required: [type, next_offset, saved_offset, lag]
      properties:
        type: {type: string, enum: [progress]}
        next_offset: {$ref: "#/components/schemas/Offset"}
        saved_offset: {$ref: "#/components/schemas/Offset"}
        lag: {$ref: "#/components/schemas/Lag"}
    FinalLine:
      type: object
      required: [type, next_offset]
      properties:
        type: {type: string, enum: [end, error]}
        next_offset: {$ref: "#/components/schemas/Offset"}
        code: {type: string}
        message: {type: string}
    Lag:
      type: object
      properties:
        records: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
        seconds: {$ref: "#/components/schemas/OptionalSeconds"}

    WriterToken:
      type: string
      description: EPOCH-HASH. A later token of the same cluster and log has a higher epoch.
    WriterFenceRequest:
      type: object
      properties:
        request_id: {type: string, description: A unique string. A retry with the same one returns the same token.}
        reason: {type: string, description: Kept in the history.}
    WriterFenceResult:
      type: object
      description: The cursor is that of the log's last record, and is absent if the log has never had one.
      properties:
        writer_token: {$ref: "#/components/schemas/WriterToken"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    TrimRequest:
      type: object
      required: [offset]
      properties:
        offset: {$ref: "#/components/schemas/Offset"}
        log_kind:
          type: string
          description: Set by `epochlog postgres trim`. Without it, a log of PostgreSQL's WAL can only be trimmed whole.
        writer_token: {$ref: "#/components/schemas/WriterToken"}
        request_id: {type: string}
        if_epoch: {type: integer, format: int64}
        reason: {type: string}
        dry_run: {type: boolean}
    ChangeRequest:
      type: object
      required: [kind]
      properties:
        kind:
          type: string
          enum: [add_standby, remove_standby, resync_standby, add_witness, remove_witness, set_policy, set_member, trim,
                 request_switchover, pause_failover, set_database, revoke, grant_access, revoke_access,
                 trust_disks, allow_data_loss, trust_offsets, unfence_writers,
                 set_placement, delete_log, rebalance, drain_node, finalize_upgrade, settle_request]
        request_id: {type: string, description: A unique string. A retry with the same one is applied once.}
        if_epoch: {type: integer, format: int64, description: Refuse the change unless this is the newest epoch.}
        reason: {type: string, description: Kept in the history.}
        dry_run: {type: boolean, description: Report the plan and change nothing.}
        name: {type: string, description: "The member or witness to remove, resync, set, drain or switch over to."}
        member: {$ref: "#/components/schemas/Member"}
        witness: {$ref: "#/components/schemas/Witness"}
        key: {type: string, description: For set_policy and set_member.}
        value: {type: string, description: "For set_policy and set_member. With drain_node, `cancel` ends the drain."}
        offset: {$ref: "#/components/schemas/Offset"}
        until: {type: string, format: date-time, description: "For pause_failover. Without it, failover resumes."}
        cluster_version: {type: integer, description: For finalize_upgrade.}
        skipped: {type: array, items: {type: string}, description: "For finalize_upgrade, the processes that are down."}
        database: {$ref: "#/components/schemas/Database"}
        revocation: {$ref: "#/components/schemas/Revocation"}
        grants: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Grant"}}
        placement:
          type: object
          description: For set_placement. Without all and replicas, the cluster chooses.
          properties:
            all: {type: boolean}
            replicas: {type: object, additionalProperties: {type: integer}, description: The count for each site.}
            home_site: {type: string}
    CreateLogsRequest:
      type: object
      required: [names]
      properties:
        names: {type: array, minItems: 1, maxItems: 500, items: {type: string, pattern: "^[a-z0-9][a-z0-9._-]{0,62}$"}}
        replicas: {type: string, default: auto, example: "main=4,east=1", description: "Counts by site, all or auto."}
        home_site: {type: string}
        policy: {type: object, additionalProperties: {type: string}, description: "Settings, as `epochlog policy set` takes them."}
        request_id: {type: string}
        reason: {type: string}
        dry_run: {type: boolean}
    LogCreation:
      type: object
      properties:
        name: {type: string}
        id: {type: integer, format: int64, description: It is 0 for a log that a dry run would create.}
        primary: {type: string}
        replicas: {type: array, items: {type: string}}
        already_done: {type: boolean}
        warning: {type: string, description: Why the log cannot go on after the loss of one node.}
    LogList:
      type: object
      properties:
        logs: {type: array, items: {$ref: "#/components/schemas/LogSummary"}}
        witness_majority: {type: boolean, description: "If false, logs may be missing, and deleted ones may be included."}
        unreachable: {type: object, additionalProperties: {type: string}, description: "Why each silent process has not answered, by name."}
    LogSummary:
      type: object
      properties:
        name: {type: string}
        id: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        term: {type: integer, format: int64}
        log_kind: {type: string, enum: [records, postgres]}
        primary: {type: string}
        writable: {type: boolean, description: What the primary reports. getStatus also makes it confirm its term.}
        reason: {type: string}
        command: {type: string}
        replicas: {type: array, items: {type: string}}
        synchronous: {type: array, items: {type: string}}
        joining: {type: array, items: {type: string}}
        retiring: {type: array, items: {type: string}}
        needs_resync: {type: array, items: {type: string}}
        unreadable: {type: array, items: {type: string}}
        failures: {type: object, additionalProperties: {type: string}, description: "Why a replica is closed, by the name of its node."}
        placement: {type: string}
        home_site: {type: string}
        move: {type: string, description: The next step toward the placement. It is absent once the log has that.}
        move_blocked: {type: boolean}
        saved_offset: {$ref: "#/components/schemas/OptionalInteger"}
        retained_bytes: {$ref: "#/components/schemas/OptionalInteger"}
        write_bytes_per_second: {$ref: "#/components/schemas/OptionalInteger"}
    ChangeOutcome:
      type: object
      properties:
        dry_run: {type: boolean}
        already_done: {type: boolean, description: "The goal held before the request, so no epoch was spent."}
        previous_epoch: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        summary: {type: string}
        copy_bytes: {type: integer, format: int64}
        free_bytes: {type: integer, format: int64}
        site: {type: object, description: The changed site's name and members afterwards.}
        moves: {type: array, items: {type: object}, description: What a rebalance would move now.}
        notes: {type: array, items: {type: string}}
        risks: {type: array, items: {type: string}, description: What the change destroys or weakens. Read them in a dry run first.}
        evidence: {type: object, description: The reports on which an override appoints a primary.}
        gives_up_epochs: {type: boolean, description: The override recovers the witnesses in a way that only allow_data_loss permits.}
        configuration: {$ref: "#/components/schemas/Configuration"}
    HistoryEntry:
      type: object
      properties:
        epoch: {type: integer, format: int64}
        term: {type: integer, format: int64}
        summary: {type: string}
        change: {type: object, description: "The fields of the request, with actor, certificate and time."}
    Configuration:
      type: object
      properties:
        cluster: {type: string}
        epoch: {type: integer, format: int64}
        term: {type: integer, format: int64}
        commit_set: {type: array, items: {type: object}, description: "The primary, then its synchronous standbys."}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        witnesses: {type: array, items: {$ref: "#/components/schemas/Witness"}}
        tombstones: {type: array, items: {type: object}}
        policy: {type: object}
        log_kind: {type: string, enum: [records, postgres]}
        database: {$ref: "#/components/schemas/Database"}
        trim_offset: {$ref: "#/components/schemas/Offset"}
        failover_paused_until: {type: string, format: date-time}
        revocations: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
    Member:
      type: object
      required: [name, site, address]
      properties:
        id: {type: integer, format: int64, readOnly: true}
        name: {type: string}
        site: {type: string}
        address: {type: string}
        state: {type: string, enum: [joining, active, needs_resync], readOnly: true}
        sync_eligible: {type: boolean, default: true}
    Witness:
      type: object
      required: [name, site, address]
      properties:
        id: {type: integer, format: int64, readOnly: true}
        name: {type: string}
        site: {type: string}
        address: {type: string}
        learner: {type: boolean, readOnly: true}
    Database:
      type: object
      description: The PostgreSQL database from which the log's primary streams. A set_database change without it detaches.
      required: [hosts, user, sslmode, slot, application_name]
      properties:
        hosts: {type: array, items: {type: string}, description: "Each has the form HOST:PORT."}
        user: {type: string}
        sslmode: {type: string, enum: [disable, allow, prefer, require, verify-ca, verify-full]}
        slot: {type: string}
        application_name: {type: string}
    Grant:
      type: object
      required: [name, pattern, rights]
      properties:
        name: {type: string, description: The name of a certificate.}
        pattern: {type: string, description: "The name of a log, or a pattern such as `lab-*`."}
        rights: {type: string, description: "Some of `read,append,trim,fence`."}
    GrantList:
      type: object
      properties:
        epoch: {type: integer}
        grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        without_access: {type: array, description: The names whose last grant was revoked., items: {type: string}}
    GrantedRights:
      type: object
      properties:
        epoch: {type: integer}
        rights: {type: string}
    Revocation:
      type: object
      properties:
        serial: {type: string, description: "The whole hexadecimal number, in either case, with or without colons."}
        name: {type: string}
        issued_before: {type: string, format: date-time}
        generation: {type: integer, description: Counts the revocations of the name. The witnesses set it.}

    Status:
      type: object
      properties:
        log: {type: string}
        log_id: {type: integer, format: int64}
        cluster: {type: string}
        time: {type: string, format: date-time}
        epoch: {type: integer, format: int64}
        term: {type: integer, format: int64}
        primary: {type: string}
        writable: {type: boolean}
        reason: {type: string}
        saved_offset: {$ref: "#/components/schemas/OptionalInteger"}
        min_saved_offset: {$ref: "#/components/schemas/Offset"}
        write_bytes_per_second: {$ref: "#/components/schemas/OptionalInteger"}
        bottleneck:
          type: object
          nullable: true
          description: What sets the commit latency. Null unless the log was written to lately.
          properties:
            name: {type: string}
            resource: {type: string, enum: [disk, link, unknown], description: "unknown if neither flush times nor round trips explain the delay."}
            cause: {type: string, description: "The whole account in words, such as: the disk of main-2."}
            slow_disks:
              type: array
              items: {type: object, properties: {name: {type: string}, flush_seconds: {type: number}}}
              description: The standbys of the primary's site whose slow disks make commits wait for a remote one.
            seconds: {type: number, description: Median time until a batch is durable there.}
            next_seconds: {type: number, description: The same for the next slowest member that is not in others.}
            others: {type: array, items: {type: object}, description: "Further members that are far slower than the rest, with the same four fields."}
        witness_majority: {type: boolean}
        database: {$ref: "#/components/schemas/DatabaseStatus"}
        members: {type: array, items: {$ref: "#/components/schemas/MemberStatus"}}
        witnesses: {type: array, items: {$ref: "#/components/schemas/WitnessStatus"}}
        findings: {type: array, items: {$ref: "#/components/schemas/Finding"}}
        overview: {type: object, description: "The health of all logs. Only /v1/status has it, if there is a log other than default."}
    DatabaseStatus:
      type: object
      description: Present if the log is for PostgreSQL's WAL.
      properties:
        attached: {type: boolean}
        detail: {type: string, description: "Why it is not attached, or not synchronous."}
        receiver: {type: string}
        is_embedded: {type: boolean, description: The receiver runs in the log's primary.}
        server: {type: string}
        timeline: {type: integer}
        synchronous: {type: boolean, nullable: true, description: Each COMMIT waits for the log. Null unless attached.}
        ahead_bytes: {$ref: "#/components/schemas/OptionalInteger"}
        spare_count: {type: integer}
    MemberStatus:
      type: object
      properties:
        name: {type: string}
        site: {type: string}
        address: {type: string}
        role: {type: string, enum: [primary, sync, async, joining, needs_resync]}
        retiring: {type: boolean}
        drain:
          type: object
          description: Present in the status of `default` while the node is draining. It may be stopped once remaining_logs is 0.
          properties:
            stopping: {type: boolean, description: The node has had SIGTERM or SIGINT.}
            remaining_logs: {type: integer}
            blocked_logs: {type: integer}
            reason: {type: string, description: One blocked log and its cause.}
            stalled: {type: boolean, description: No remaining log is expected to advance by itself.}
        reachable: {type: boolean}
        connected: {type: boolean}
        readable: {type: boolean}
        current: {type: boolean, description: The member follows the end of the log.}
        complete: {type: boolean, description: It has all history that its windows cover and a connected member has.}
        backfill:
          type: object
          description: Present while the member copies history.
          properties:
            remaining_bytes: {type: integer}
            missing_bytes: {type: integer, description: Also what has arrived and is not part of its log yet.}
            copied_bytes: {type: integer}
            bytes_per_second: {type: integer}
            seconds_left: {type: number, nullable: true}
            sources: {type: array, items: {type: string}}
            obstacle: {type: string}
        detached:
          type: array
          description: The ranges that it has before a gap in its log.
          items: {type: object, properties: {first_offset: {type: integer}, end_offset: {type: integer}}}
        detail: {type: string}
        first_offset: {$ref: "#/components/schemas/OptionalInteger"}
        lag_records: {$ref: "#/components/schemas/OptionalInteger"}
        lag_bytes: {$ref: "#/components/schemas/OptionalInteger"}
        lag_seconds: {$ref: "#/components/schemas/OptionalSeconds"}
        held_bytes: {$ref: "#/components/schemas/OptionalInteger"}
        throttle: {type: string, enum: [network, primary_disk, own_disk], description: Present while the member is held back so that commits do not wait.}
        hold_seconds_left: {type: number, nullable: true, description: Null if the hold does not grow or the archive takes it.}
        catch_up_seconds: {type: number, nullable: true, description: Null unless the member is behind and gaining.}
        catch_up_sources: {type: array, items: {type: string}, description: The peers from which it fetches the log while it is far behind.}
        retained_bytes: {$ref: "#/components/schemas/OptionalInteger"}
        free_bytes: {$ref: "#/components/schemas/OptionalInteger"}
        certificate_expiry: {type: string, format: date-time}
        build: {$ref: "#/components/schemas/Build"}
    Build:
      type: object
      description: The binary of a process. Absent if the process is unreachable.
      properties:
        release: {type: string}
        commit: {type: string}
        modified: {type: boolean, description: The source had uncommitted changes.}
        cluster_versions: {type: object, properties: {oldest: {type: integer}, newest: {type: integer}}}
    WitnessStatus:
      type: object
      properties:
        build: {$ref: "#/components/schemas/Build"}
        name: {type: string}
        site: {type: string}
        address: {type: string}
        reachable: {type: boolean}
        epoch: {$ref: "#/components/schemas/OptionalInteger"}
        leader: {type: boolean}
        learner: {type: boolean}
        voting: {type: boolean}
        detail: {type: string}
    Finding:
      type: object
      properties:
        severity: {$ref: "#/components/schemas/Severity"}
        code: {type: string}
        message: {type: string}
        command: {type: string, description: The command that helps.}
        logs: {type: array, items: {type: string}, description: "In a report of several logs, those that have the finding."}
    CheckReport:
      type: object
      properties:
        severity: {$ref: "#/components/schemas/Severity"}
        summary: {type: string}
        findings: {type: array, items: {$ref: "#/components/schemas/Finding"}}
    ProcessStatus:
      type: object
      properties:
        name: {type: string}
        certificate_expiry: {type: string, format: date-time}
        build: {$ref: "#/components/schemas/Build"}
        protocol: {type: integer, description: The version of its protocol between nodes and witnesses. Absent up to version 5.}
        incompatible_peers: {type: object, additionalProperties: {type: integer}, description: The versions of the peers that it has refused for theirs.}
        clients: {type: array, items: {type: object}, description: "The last certificate of each client's name on each host."}
        presenter: {type: string, description: "The result of find_serial, if there is one."}
        memory_backed: {type: boolean, description: The data directory is on a file system such as tmpfs.}
        configuration: {$ref: "#/components/schemas/Configuration"}
        node: {type: object, description: Set by a data node.}
        bounds: {$ref: "#/components/schemas/Bounds"}
        witness: {type: object, description: Set by a witness.}
    Point:
      type: object
      properties:
        position: {type: integer, format: int64}
        offset: {$ref: "#/components/schemas/Offset"}
    SegmentList:
      type: object
      properties:
        starts: {type: array, items: {$ref: "#/components/schemas/Point"}}
        end: {$ref: "#/components/schemas/Point"}
    Digest:
      type: object
      properties:
        checksum: {type: integer, format: int64}
        released: {type: boolean}
        damage: {type: string}
        misaligned: {type: boolean, description: The range starts inside a batch.}
