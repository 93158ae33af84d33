// Kvstore is a key-value store that uses epochlog as its write-ahead log, and
// a writer fence as its only concurrency control. It needs a log of its own
// with the policy history_until_trim, which EPOCHLOG_LOG names unless it is "default".
// Each command that writes takes the log over.
//
// Usage:
//
//	kvstore get KEY | set KEY VALUE | delete KEY | increment KEY | compact
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/epochlog/epochlog/client"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "kvstore:", err)
		os.Exit(1)
	}
}

func run(arguments []string) error {
	options, err := client.LoadOptions("")
	if err != nil {
		return err
	}
	options.Log = os.Getenv("EPOCHLOG_LOG")
	logClient, err := client.New(options)
	if err != nil {
		return err
	}
	defer logClient.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	store := NewStore(logClient)
	update := func(compute func(current *string) (*string, error)) error {
		if err := store.TakeOver(ctx); err != nil {
			return err
		}
		return store.Update(ctx, arguments[1], compute)
	}
	switch {
	case len(arguments) == 2 && arguments[0] == "get":
		return printValue(ctx, store, arguments[1])
	case len(arguments) == 3 && arguments[0] == "set":
		return update(func(*string) (*string, error) { return &arguments[2], nil })
	case len(arguments) == 2 && arguments[0] == "delete":
		return update(func(*string) (*string, error) { return nil, nil })
	case len(arguments) == 2 && arguments[0] == "increment":
		return update(incrementValue)
	case len(arguments) == 1 && arguments[0] == "compact":
		if err := store.TakeOver(ctx); err != nil {
			return err
		}
		return store.Compact(ctx)
	default:
		return errors.New("usage: kvstore get KEY | set KEY VALUE | delete KEY | increment KEY | compact")
	}
}

func printValue(ctx context.Context, store *Store, key string) error {
	value, err := store.Get(ctx, key)
	if err != nil {
		return err
	}
	if value == nil {
		return fmt.Errorf("key %q has no value", key)
	}
	fmt.Println(*value)
	return nil
}

func incrementValue(current *string) (*string, error) {
	if current == nil {
		return new("1"), nil
	}
	number, err := strconv.Atoi(*current)
	return new(strconv.Itoa(number + 1)), err
}
