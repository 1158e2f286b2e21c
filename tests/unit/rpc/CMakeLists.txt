snapshard_add_test(rpc_test rpc)
