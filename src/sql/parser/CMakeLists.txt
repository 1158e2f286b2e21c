snapshard_add_library(sql_parser common external::pg_query)
