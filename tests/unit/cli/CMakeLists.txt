interlock_add_test(cli interlock_cli)
