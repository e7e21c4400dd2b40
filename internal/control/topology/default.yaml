# The topology of "livedge up". The first region and the first site show every key.
regions:
  - name: us-east     # also the name of the regional site
    nodes: 1          # regional nodes
    controllers: 1
    cpu_cores: 0      # for each regional node; 0 means no limit
    memory_mb: 0      # for each regional node; 0 means no limit
    hosts: []         # machines, for "livedge init"
  - name: us-west
  - name: eu-west

# Round-trip times between regions. A pair that is not listed has 100 ms.
round_trips:
  - {from: us-east, to: us-west, ms: 65}
  - {from: us-east, to: eu-west, ms: 70}
  - {from: us-west, to: eu-west, ms: 125}

# Registry voters, one in each of the first regions. The default is 5, or 3 with
# fewer than 5 regions.
registry_nodes: 3

sites:
  - name: new-york
    region: us-east
    nodes: 1          # edge nodes
    round_trip_ms: 20 # to the regional site
    cpu_cores: 0      # for each node; 0 means no limit
    memory_mb: 0      # for each node; 0 means no limit
    max_viewers: 0    # for each node; 0 means no limit
    backhaul_mbps: 0  # for the whole site; 0 means no limit
    egress_mbps: 0    # for the whole site; 0 means no limit
    viewer_share: 1   # relative to the other sites, for scenarios and "livedge plan"
    hosts: []         # machines, for "livedge init"
  - {name: miami, region: us-east, round_trip_ms: 30}
  - {name: seattle, region: us-west, round_trip_ms: 10}
  - {name: los-angeles, region: us-west, round_trip_ms: 25}
  - {name: london, region: eu-west, round_trip_ms: 12}
  - {name: madrid, region: eu-west, round_trip_ms: 35}
