#!/bin/bash
# Usage: redis_cli_gateway_load.sh ACCOUNT. See failover_matrix.py. One redis-cli process sends every transfer once.
account=$1
options=(-h "${SITELOG_GATEWAY%:*}" -p "${SITELOG_GATEWAY##*:}")
if [[ $SITELOG_CA_FILE ]]; then
  options+=(--tls --cacert "$SITELOG_CA_FILE" --user "$SITELOG_USER")
  REDISCLI_AUTH=$(<"$SITELOG_PASSWORD_FILE")
  export REDISCLI_AUTH
fi

coproc redis-cli "${options[@]}"
for ((number = 0; ; ++number)); do
  echo "TRANSFER $account-$number source $account 1" >&"${COPROC[1]}"
  read -r reply <&"${COPROC[0]}"
  [[ $reply =~ ^[0-9]+-[0-9]+$ ]] || { echo "$account-$number got: $reply" >&2; exit 1; }
  echo "$account-$number $reply"
  read -r -t 0 && break
  sleep 0.01
done
