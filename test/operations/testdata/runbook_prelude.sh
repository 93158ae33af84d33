# Stand-ins for what the runbooks do on other hosts. They act on the development
# cluster, and open no connection of their own.

epochlog() {
  if [ "$1" = dev ]; then
    command epochlog "$@" --directory "$PWD" >/dev/null
  else
    command epochlog "$@"
  fi
}

scp() {
  case "$*" in
  "-r "*) test -f "$2/config.toml" ;;
  "epochlog.deb "*) ;;
  *) return 127 ;;
  esac
}

ssh() {
  local name=${1%.example}
  shift
  case "$*" in
  "sudo epochlog install $name") epochlog install --help >/dev/null && epochlog dev start "$name" ;;
  "sudo systemctl disable --now epochlog-node@$name") epochlog dev kill "$name" ;;
  "sudo systemctl restart epochlog-"*"@$name") epochlog dev kill "$name" && epochlog dev start "$name" ;;
  "sudo dpkg --install epochlog.deb") ;;
  *) return 127 ;;
  esac
}

sleep() { command sleep 0.1; }

# refute fails if its command succeeds. Under set -e, "!" would not.
refute() { if "$@"; then return 1; fi; }

wait_for_status() { until epochlog status "${@:2}" | grep -Eq -e "$1"; do sleep 0.1; done; }
