snapshard_add_library(session pgwire rpc sql_binder sql_ddl sql_dump sql_executor sql_planner)
