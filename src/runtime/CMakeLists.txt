snapshard_add_library(runtime common external::boost_context)
