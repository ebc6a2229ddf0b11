# Parsing DDL

The plan was to translate Druid's syntax tree, as queries do. In a probe of 30 statements, Druid 1.2.28 rejected three
valid ones, among them `CREATE DATABASE ... DEFAULT ENCRYPTION='N'`, which `mysqldump --databases` writes. Its tree also
serves other dialects, so showing that no clause is ignored would mean checking every field that Quorate does not use,
again after each upgrade.

DDL is parsed by recursive descent on the lexer that queries already use. A token is consumed only by code that
implements it or documents it as having no effect, and the parser can resume after a column or index, which lets
`quorate schema check` list several problems of one table.
