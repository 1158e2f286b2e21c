snapshard_add_test(rpc_test next_release rpc)
