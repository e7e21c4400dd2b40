# Prometheus alerting rules. They expect the scrape job to be called livedge.
groups:
  - name: livedge
    rules:
      - alert: LivedgeNodeDown
        expr: up{job="livedge"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: LivedgeNodeNotReady
        expr: livedge_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready. livedge status names the cause."}
      - alert: LivedgeSiteDegraded
        expr: livedge_edge_degraded == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} signals degraded state to its viewers."}
      - alert: LivedgeViewersOverBudget
        expr: max by (planned_region) (livedge_placement_late_viewers) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} viewers in {{ $labels.planned_region }} exceed their channel's delay budget because media reaches their site late."}
      # One slow last mile is no fault, but a site's viewers share its link to the internet.
      - alert: LivedgeMostLastMilesSlow
        expr: max by (edge_site) (livedge_placement_site_viewers{cause="last_mile"}) > 20 + max by (edge_site) (livedge_placement_site_viewers{cause="none"})
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.edge_site }} has its media in time, but most of its viewers are late. Check its link to the internet."}
      - alert: LivedgeJoinsRefused
        expr: sum(rate(livedge_edge_joins_total{result="refused"}[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "New viewers are refused, because no healthy site has room."}
      - alert: LivedgeSavesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(livedge_replica_save_seconds_bucket[1m]))) > 0.6
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Saving a part in two regions takes {{ $value | humanizeDuration }} at {{ $labels.instance }}."}
      - alert: LivedgeCopiesMissing
        expr: sum by (instance) (livedge_replica_streams{state!="healthy"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Channels at {{ $labels.instance }} lack a copy, so another site loss could lose saved parts."}
      - alert: LivedgeDiskNearlyFull
        expr: livedge_store_used_bytes / livedge_store_capacity_bytes > 0.85
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The part log of {{ $labels.instance }} is over 85% full. Add space or shorten retention."}
      - alert: LivedgeDiskRefusesParts
        expr: rate(livedge_store_refused_writes_total[1m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is too full or too slow for new parts."}
      - alert: LivedgeDiskDamaged
        expr: increase(livedge_store_damaged_parts_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has stored parts that fail their checksum."}
      - alert: LivedgeRegistryHasNoLeader
        expr: absent(livedge_registry_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Channels cannot be created or changed. Live channels go on."}
      - alert: LivedgeLinkCongested
        expr: livedge_link_peers{state="congested"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A link of {{ $labels.instance }} sheds video."}
      - alert: LivedgeCertificateExpires
        expr: livedge_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 14 days."}
      - alert: LivedgePublicCertificateExpires
        expr: livedge_public_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate that {{ $labels.instance }} presents to hosts and viewers expires within 14 days."}
      - alert: LivedgeWebhooksDiscarded
        expr: increase(livedge_webhooks_total{result="discarded"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} gave up on webhook notifications."}
      - alert: LivedgeArchiveBehind
        expr: livedge_archive_lag_seconds > 600
        labels: {severity: critical}
        annotations: {summary: "The archive lacks media of {{ $labels.instance }} that is over 10 minutes old. Nothing expires there until its disk is 85% full."}
      - alert: LivedgeArchiveFailing
        expr: rate(livedge_archive_failures_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot archive shows. Its log has the cause."}
      - alert: LivedgeArchiveHasGaps
        expr: increase(livedge_archive_expired_segments_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Media expired on {{ $labels.instance }} before it was archived."}
