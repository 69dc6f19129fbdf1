# Prometheus alerts for a fleet of agents. Scrape `mete status --web` as the job "mete-status".
# Set each `for` to a little more than your longest sync or upload takes.
groups:
  - name: mete
    rules:
      - alert: MeteNodeFaulty
        expr: sum(mete_fleet_peers{state=~"convicted|differs|failed|rejected|waiting"}) without (region) > 0
        for: 10m
        annotations:
          summary: "Nodes in the state {{ $labels.state }}: {{ $value }}. Run mete status for the reason."
      - alert: MeteNodeBehind
        # This is the count in the second line of mete status. It covers a node that is down, stuck or left on an old release.
        expr: sum(mete_fleet_nodes{standing!="current"}) without (standing) > 0
        for: 2h
        annotations:
          summary: "Nodes that lack the fleet's release: {{ $value }}. Run mete status for their names."
      - alert: MeteFleetDisagrees
        expr: mete_fleet_agreed == 0 or mete_fleet_doubtful == 1
        for: 2h
        annotations:
          summary: The nodes do not agree on one release and roster.
      - alert: MeteBillHigh
        expr: mete_fleet_most_read_ratio > 2
        annotations:
          summary: One node has read over twice its own credit from the vault.
      - alert: MeteStatusDown
        expr: absent(up{job="mete-status"} == 1)
        for: 10m
        annotations:
          summary: mete status is not answering, so no other alert about the fleet can fire.
