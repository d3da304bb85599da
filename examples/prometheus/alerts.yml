# Only the leader reports on slots and on the grid, so those rules drop `instance`, and outlast a change of leader.
# While nobody leads, there is no value. The rules that wait long then go by the last one, or their wait would start again.
groups:
  - name: xorcast
    rules:
      - alert: XorcastSlotAtRisk
        expr: max by (job, schedule) (xorcast_slot_overdue_seconds / xorcast_slot_seconds) > 0.2
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.schedule }} has used a fifth of its slot, and has no result"
      - alert: XorcastSlotMissed
        expr: max by (job, schedule) (xorcast_slot_overdue_seconds / xorcast_slot_seconds) > 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.schedule }} has missed a slot"
      - alert: XorcastNoLeader
        expr: sum by (job) (xorcast_is_leader) == 0 or absent(xorcast_is_leader)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No box leads, so nothing is ingested or computed"
      # Each box says this of itself, so it fires on a Prometheus that is on the island too.
      - alert: XorcastIsland
        expr: count by (job) (xorcast_adrift_seconds > 60)
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} boxes have lost the log, and give only live results"
      - alert: XorcastSegmentLost
        expr: max by (job, segment) (xorcast_boxes_down / xorcast_boxes) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No box of segment {{ $labels.segment }} is heard"
      - alert: XorcastTooManyBoxesDown
        expr: max by (job) (sum without (segment) (xorcast_boxes_down) - xorcast_faults_max) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "More boxes are down than jobs are sure to survive"
      - alert: XorcastDataUnreadable
        expr: max by (job) (xorcast_objects_lost + xorcast_objects_unreadable) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Stored files or outputs cannot be read: `xorcast doctor` names them"
      - alert: XorcastLastCopy
        expr: max by (job) (xorcast_objects_exposed > 0 and xorcast_copies_margin == 0)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "One more fault could lose stored data"
      - alert: XorcastCopiesShort
        expr: (max by (job) (xorcast_copies_confirmed) or max by (job) (last_over_time(xorcast_copies_confirmed[5m]))) == 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Stored data is short of copies, or the leader cannot find out"
      - alert: XorcastResultsProvisional
        expr: (max by (job, schedule) (xorcast_result_provisional) or max by (job, schedule) (last_over_time(xorcast_result_provisional[5m]))) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The newest results of {{ $labels.schedule }} keep lacking readings"
      - alert: XorcastGapInReadings
        expr: (max by (job, table) (xorcast_boxes_with_gaps) or max by (job, table) (last_over_time(xorcast_boxes_with_gaps[5m]))) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Boxes have left readings out of {{ $labels.table }}: resend them, or declare them lost"
      - alert: XorcastSpoolFailing
        expr: xorcast_spools_failing > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot deliver the files in its spool"
      - alert: XorcastDisk
        expr: xorcast_disk_free_bytes / xorcast_disk_size_bytes < 0.1 or xorcast_disk_failing == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or fails"
      - alert: XorcastMulticastFailing
        expr: xorcast_multicast_failing == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Multicast fails on the segment of {{ $labels.instance }}, so coding saves nothing there"
      - alert: XorcastLosingPackets
        expr: xorcast_losing_packets == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} loses many packets. Check its cable, switch port and card"
      - alert: XorcastForgedFrames
        expr: sum by (job) (rate(xorcast_dropped_frames_total{cause="forged"}[5m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Something keeps sending without the current keys"
