# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a slot is at risk after three minutes, and a change of leader does not clear that
    interval: 1m
    input_series:
      - { series: 'xorcast_slot_overdue_seconds{job="x", instance="a", schedule="load"}', values: 0+60x4 stale }
      - { series: 'xorcast_slot_seconds{job="x", instance="a", schedule="load"}', values: 900x4 stale }
      - { series: 'xorcast_slot_overdue_seconds{job="x", instance="b", schedule="load"}', values: _x5 300+60x15 }
      - { series: 'xorcast_slot_seconds{job="x", instance="b", schedule="load"}', values: _x5 900x15 }
    alert_rule_test:
      - { eval_time: 3m, alertname: XorcastSlotAtRisk, exp_alerts: [] }
      - eval_time: 6m
        alertname: XorcastSlotAtRisk
        exp_alerts:
          - exp_labels: { job: x, schedule: load, severity: page }
            exp_annotations: { summary: "load has used a fifth of its slot, and has no result" }
      - { eval_time: 15m, alertname: XorcastSlotMissed, exp_alerts: [] }
      - eval_time: 16m
        alertname: XorcastSlotMissed
        exp_alerts:
          - exp_labels: { job: x, schedule: load, severity: page }
            exp_annotations: { summary: "load has missed a slot" }
      - eval_time: 2m
        alertname: XorcastNoLeader
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No box leads, so nothing is ingested or computed" }
  - name: boxes that have lost the log for a minute are one alert
    interval: 1m
    input_series:
      - { series: 'xorcast_adrift_seconds{job="x", instance="a"}', values: 0 30 90 0 }
      - { series: 'xorcast_adrift_seconds{job="x", instance="b"}', values: 0 30 90 0 }
      - { series: 'xorcast_adrift_seconds{job="x", instance="c"}', values: 0x3 }
    alert_rule_test:
      - { eval_time: 1m, alertname: XorcastIsland, exp_alerts: [] }
      - eval_time: 2m
        alertname: XorcastIsland
        exp_alerts:
          - exp_labels: { job: x, severity: page }
            exp_annotations: { summary: "2 boxes have lost the log, and give only live results" }
      - { eval_time: 3m, alertname: XorcastIsland, exp_alerts: [] }
  - name: boxes that are down add up over the segments
    interval: 1m
    input_series:
      - { series: 'xorcast_boxes_down{job="x", instance="a", segment="0"}', values: 6x9 }
      - { series: 'xorcast_boxes_down{job="x", instance="a", segment="1"}', values: 6x3 7x5 }
      - { series: 'xorcast_faults_max{job="x", instance="a"}', values: 12x9 }
    alert_rule_test:
      - { eval_time: 3m, alertname: XorcastTooManyBoxesDown, exp_alerts: [] }
      - eval_time: 7m
        alertname: XorcastTooManyBoxesDown
        exp_alerts:
          - exp_labels: { job: x, severity: page }
            exp_annotations: { summary: "More boxes are down than jobs are sure to survive" }
  - name: copies that are not known to be there count as short, under any leader
    interval: 1m
    input_series:
      - { series: 'xorcast_copies_confirmed{job="x", instance="a"}', values: 1 0x19 stale }
      - { series: 'xorcast_copies_confirmed{job="x", instance="b"}', values: _x21 0x20 }
      - { series: 'xorcast_objects_exposed{job="x", instance="a"}', values: 0 7x19 stale }
      - { series: 'xorcast_copies_margin{job="x", instance="a"}', values: 3 0x9 -1x9 stale }
      - { series: 'xorcast_objects_lost{job="x", instance="a"}', values: 0x10 1x9 stale }
      - { series: 'xorcast_objects_unreadable{job="x", instance="a"}', values: 0x20 stale }
    alert_rule_test:
      - eval_time: 5m
        alertname: XorcastLastCopy
        exp_alerts:
          - exp_labels: { job: x, severity: page }
            exp_annotations: { summary: "One more fault could lose stored data" }
      - { eval_time: 5m, alertname: XorcastDataUnreadable, exp_alerts: [] }
      - eval_time: 15m
        alertname: XorcastDataUnreadable
        exp_alerts:
          - exp_labels: { job: x, severity: page }
            exp_annotations: { summary: "Stored files or outputs cannot be read: `xorcast doctor` names them" }
      - { eval_time: 29m, alertname: XorcastCopiesShort, exp_alerts: [] }
      - eval_time: 32m
        alertname: XorcastCopiesShort
        exp_alerts:
          - exp_labels: { job: x, severity: ticket }
            exp_annotations: { summary: "Stored data is short of copies, or the leader cannot find out" }
  - name: two minutes without a leader do not restart the wait, and a final result ends it at once
    interval: 1m
    input_series:
      - { series: 'xorcast_result_provisional{job="x", instance="a", schedule="load"}', values: 1x19 stale }
      - { series: 'xorcast_result_provisional{job="x", instance="b", schedule="load"}', values: _x22 1x10 0x5 }
    alert_rule_test:
      - eval_time: 31m
        alertname: XorcastResultsProvisional
        exp_alerts:
          - exp_labels: { job: x, schedule: load, severity: ticket }
            exp_annotations: { summary: "The newest results of load keep lacking readings" }
      - { eval_time: 33m, alertname: XorcastResultsProvisional, exp_alerts: [] }
  - name: a missed scrape does not hide forged frames, and one burst of them is no alert
    interval: 1m
    input_series:
      - { series: 'xorcast_dropped_frames_total{job="x", instance="a", cause="forged"}', values: 0+10x5 stale _ 80+10x10 }
      - { series: 'xorcast_dropped_frames_total{job="y", instance="a", cause="forged"}', values: 0 500x20 }
    alert_rule_test:
      - eval_time: 12m
        alertname: XorcastForgedFrames
        exp_alerts:
          - exp_labels: { job: x, severity: ticket }
            exp_annotations: { summary: "Something keeps sending without the current keys" }
