# One group on five hosts in three zones. docs/reference/configuration.md describes every key.
version: 1
groups:
  - name: g1
    nodes:
      - id: g1-n1
        zone: a
        peer_address: db1:14000
        sql_address: db1:14001
        http_address: db1:14002
        data_directory: /var/lib/quorate/g1-n1
      - id: g1-n2
        zone: a
        peer_address: db2:14000
        sql_address: db2:14001
        http_address: db2:14002
        data_directory: /var/lib/quorate/g1-n2
      - id: g1-n3
        zone: b
        peer_address: db3:14000
        sql_address: db3:14001
        http_address: db3:14002
        data_directory: /var/lib/quorate/g1-n3
      - id: g1-n4
        zone: b
        peer_address: db4:14000
        sql_address: db4:14001
        http_address: db4:14002
        data_directory: /var/lib/quorate/g1-n4
      - id: g1-n5
        zone: c
        peer_address: db5:14000
        sql_address: db5:14001
        http_address: db5:14002
        data_directory: /var/lib/quorate/g1-n5
routers:
  - id: r1
    zone: a
    write_address: db1:14900
    read_address: db1:14901
    http_address: db1:14902
  - id: r2
    zone: b
    write_address: db3:14900
    read_address: db3:14901
    http_address: db3:14902
coordinators:
  - id: c1
    http_address: db2:14912
  - id: c2
    http_address: db5:14912
