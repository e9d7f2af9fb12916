interlock_add_library(simulation interlock_support interlock_site interlock_pgwire interlock_sql)

add_library(simulation_main OBJECT main.cc)
target_compile_options(simulation_main PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(simulation_main PUBLIC interlock_simulation)
add_executable(simulate)
target_link_libraries(simulate PRIVATE simulation_main)

add_executable(simulate_bookings bookings/main.cc)
target_compile_options(simulate_bookings PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(simulate_bookings PRIVATE interlock_simulation)

# Each required count is about a quarter of the usual one. It fails if a check stops running.
add_test(NAME simulation
         COMMAND simulate --seeds 1:2000 --require "transactions committed=100000"
                 --require "availability probes=5000" --require "sales refused=3000"
                 --require "rollbacks to a savepoint=5000" --require "snapshots installed=100"
                 --require "pg_xact_status: committed=5000" --require "schema changes committed=400")
add_test(NAME simulation_with_sequence_clients
         COMMAND simulate --sequence-clients --seeds 1:200 --require "ranges reserved=800"
                 --require "sequences set=500")
add_test(NAME simulation_of_upgrades_with_sequence_clients
         COMMAND simulate --upgrade --sequence-clients --seeds 1:40 --require "ranges reserved=100")
add_test(NAME simulation_with_catalog_clients
         COMMAND simulate --catalog-clients --seeds 1:100 --require "migrations committed=100"
                 --require "catalog transactions committed=3000")
add_test(NAME simulation_with_mirrors_and_catalog_clients
         COMMAND simulate --catalog-clients --mirrors --seeds 1:100 --require "migrations committed=100"
                 --require "stale catalog reads=5000"
                 --require "catalog transactions committed=3000")
add_test(NAME simulation_of_upgrades_with_catalog_clients
         COMMAND simulate --upgrade --catalog-clients --mirrors --seeds 1:40 --require "upgrades under load=8")
add_test(NAME simulation_with_limit_clients COMMAND simulate --limit-clients --seeds 1:500)
add_test(NAME simulation_with_statement_clients
         COMMAND simulate --statement-clients --seeds 1:60
                 --require "reads by statement number checked=3000" --require "tokens swapped=1000")
add_test(NAME simulation_with_mirrors_and_statement_clients
         COMMAND simulate --mirrors --statement-clients --seeds 1:60
                 --require "reads by statement number checked=3000")
add_test(NAME simulation_with_mirrors
         COMMAND simulate --mirrors --seeds 1:300 --require "mirror snapshots compared=100000"
                 --require "mirrors rebuilt=50" --require "mirrors switched=100")
add_test(NAME simulation_with_progress_clients
         COMMAND simulate --progress-clients --seeds 1:120 --require "transfers committed=2000")
add_test(NAME simulation_with_mirrors_and_progress_clients
         COMMAND simulate --mirrors --progress-clients --seeds 1:80 --require "transfers committed=1000")
add_test(NAME simulation_with_search_clients
         COMMAND simulate --search-clients --seeds 1:30 --require "stale searches checked=1000"
                 --require "current searches checked=300" --require "offers changed=300")
add_test(NAME simulation_with_mirrors_and_search_clients
         COMMAND simulate --search-clients --mirrors --seeds 1:30 --require "stale searches checked=1000")
add_test(NAME simulation_with_column_clients
         COMMAND simulate --column-clients --seeds 1:200 --require "column transactions committed=5000"
                 --require "column snapshots checked=2000")
add_test(NAME simulation_with_mirrors_and_column_clients
         COMMAND simulate --column-clients --mirrors --seeds 1:60 --require "column transactions committed=1500")
add_test(NAME simulation_of_upgrades_with_column_clients
         COMMAND simulate --upgrade --column-clients --seeds 1:60 --require "upgrades under load=10")
add_test(NAME simulation_of_upgrades
         COMMAND simulate --upgrade --seeds 1:200 --require "upgrades under load=30")
add_test(NAME simulation_of_upgrades_with_mirrors
         COMMAND simulate --upgrade --mirrors --seeds 1:60 --require "upgrades under load=10")
add_test(NAME simulation_with_job_clients
         COMMAND simulate --job-clients --seeds 1:120 --require "jobs succeeded=120" --require "jobs canceled=120"
                 --require "jobs failed=25" --require "counting jobs resumed=100")
add_test(NAME simulation_with_mirrors_and_job_clients
         COMMAND simulate --job-clients --mirrors --seeds 1:30 --require "jobs succeeded=25")
add_test(NAME simulation_of_upgrades_with_job_clients
         COMMAND simulate --job-clients --upgrade --seeds 1:30 --require "jobs succeeded=25")
add_test(NAME simulation_with_online_changes
         COMMAND simulate --online-changes --seeds 1:60 --require "online changes succeeded=150"
                 --require "online changes rolled back=30" --require "tables moved=20" --require "constraints refused=20"
                 --require "partitioned writes=60")
add_test(NAME simulation_with_mirrors_and_online_changes
         COMMAND simulate --online-changes --mirrors --seeds 1:20 --require "online changes succeeded=40")
add_test(NAME simulation_with_load_clients
         COMMAND simulate --load-clients --seeds 1:30 --require "loads succeeded=120" --require "loads rolled back=60"
                 --require "loads after a truncation=10" --require "procedures with commits=200" --require "holds renewed=500")
add_test(NAME simulation_with_mirrors_and_load_clients
         COMMAND simulate --load-clients --mirrors --seeds 1:12 --require "loads succeeded=30")
add_test(NAME simulation_with_integrity_clients
         COMMAND simulate --integrity-clients --seeds 1:50 --require "constrained writes committed=400"
                 --require "constraint violations=200" --require "wagons moved=130" --require "integrity audits=180"
                 --require "integrity audits of own writes=20" --require "constraints added=6"
                 --require "constraints dropped=6" --require "triggers changed=8" --require "indexes changed=12"
                 --require "tables rewritten=18")
add_test(NAME simulation_with_mirrors_and_integrity_clients
         COMMAND simulate --integrity-clients --mirrors --seeds 1:16 --require "constrained writes committed=120"
                 --require "integrity audits=50" --require "wagons moved=40")
add_test(NAME simulation_of_upgrades_with_node_changes_and_integrity_clients
         COMMAND simulate --integrity-clients --upgrade --node-changes --seeds 1:20 --require "integrity audits=50"
                 --require "upgrades under load=4" --require "node changes finished=4")
add_test(NAME simulation_of_generated_transactions
         COMMAND simulate --generated --seeds 1:200 --require "statements answered at home=5000"
                 --require "generated commits=1000" --require "generated aborts=500")
add_test(NAME simulation_with_site_changes
         COMMAND simulate --site-changes --seeds 1:60 --require "sites added=8")
add_test(NAME simulation_with_site_retirements
         COMMAND simulate --site-retirements --seeds 1:100 --require "sites retired=90"
                 --require "sites removed by force=2" --require "audits of moved rows=1000")
add_test(NAME simulation_with_site_retirements_and_mirrors
         COMMAND simulate --site-retirements --mirrors --seeds 1:30 --require "sites retired=25")
add_test(NAME simulation_with_node_changes
         COMMAND simulate --node-changes --seeds 1:200 --require "node changes finished=120"
                 --require "node changes canceled=20" --require "removed nodes restarted=100")
add_test(NAME simulation_with_node_changes_and_mirrors
         COMMAND simulate --node-changes --mirrors --seeds 1:60 --require "node changes finished=30")
add_test(NAME simulation_of_node_races COMMAND simulate --node-races --seeds 1:27)
add_test(NAME simulation_with_survival
         COMMAND simulate --survival --seeds 1:200 --require "fault: destroy region=20"
                 --require "fault: roll back region=20" --require "one-way cuts of regions=25"
                 --require "schema changes without a region=25" --require "availability probes=10")
add_test(NAME simulation_with_survival_and_mirrors
         COMMAND simulate --survival --mirrors --limit-clients --statement-clients --column-clients
                 --sequence-clients --seeds 1:20)
add_test(NAME simulation_with_survival_and_jobs
         COMMAND simulate --survival --catalog-clients --job-clients --seeds 1:20)
add_test(NAME simulation_with_survival_and_node_changes
         COMMAND simulate --survival --node-changes --seeds 1:60 --require "sites moved=10")
add_test(NAME simulation_with_standby
         COMMAND simulate --standby --seeds 1:100 --require "fault: destroy region=5"
                 --require "fault: roll back region=5" --require "failbacks=20"
                 --require "fault: mix region's disks=5" --require "fault: stall region's disks=3"
                 --require "protections checked=10000"
                 --require "restarts of standbys at a region's loss=5"
                 --require "restarts of the cluster at a region's loss=3"
                 --require "schema changes without a region=10" --require "availability probes=10")
add_test(NAME simulation_with_standby_and_every_client
         COMMAND simulate --standby --mirrors --limit-clients --column-clients --sequence-clients
                 --catalog-clients --job-clients --seeds 1:12)
add_test(NAME simulation_with_standby_and_node_changes
         COMMAND simulate --standby --node-changes --seeds 1:30 --require "changes of survival=3")
add_test(NAME simulation_of_upgrades_with_standby
         COMMAND simulate --standby --upgrade --seeds 1:20 --require "upgrades under load=2")
add_test(NAME simulation_of_standby_races
         COMMAND simulate --standby-races --seeds 1:35 --require "provisional commits lost=30")
add_test(NAME simulation_of_site_loss
         COMMAND simulate --site-loss --seeds 1:100 --require "commits adopted=200" --require "forced recoveries=8"
                 --require "half-applied transactions listed=400" --require "returns of fenced disks=8")
add_test(NAME simulation_of_forced_recoveries
         COMMAND simulate --forced-recovery --seeds 1:150 --require "losses during a recovery=50"
                 --require "reported: replicated_copy=25" --require "reported: saved_rows=5"
                 --require "reported: invalid_key=2" --require "reported: orphan_row=10"
                 --require "kept rows checked=5000" --require "sequence values checked=1000")
add_test(NAME simulation_of_overload COMMAND simulate --overload --seeds 1:8)
add_test(NAME simulation_of_races COMMAND simulate --races --seeds 1:50)
# Two processes have different address layouts, and therefore different hash table orders.
add_test(NAME simulation_is_reproducible
         COMMAND bash -c "set -e; first=$($0 --seeds 1:20 --trace); test \"$first\" = \"$($0 --seeds 1:20 --trace)\""
                 $<TARGET_FILE:simulate>)

# Each simulate_<defect> links a patched copy of one source file ahead of the production libraries.
add_custom_target(planted_defects)
add_dependencies(planted_defects simulate)
file(GLOB patches CONFIGURE_DEPENDS defects/*.patch)
foreach(patch IN LISTS patches)
  cmake_path(GET patch STEM defect)
  file(STRINGS ${patch} source REGEX "^--- a/")
  string(REPLACE "--- a" ${PROJECT_SOURCE_DIR} source ${source})
  add_custom_command(OUTPUT ${defect}.cc COMMAND patch --quiet --output=${defect}.cc ${source} ${patch}
                     DEPENDS ${source} ${patch})
  add_executable(simulate_${defect} EXCLUDE_FROM_ALL ${defect}.cc)
  set_target_properties(simulate_${defect} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_link_libraries(simulate_${defect} PRIVATE simulation_main)
  target_link_options(simulate_${defect} PRIVATE LINKER:--strip-all)  # Saves 20 GB in all.
  add_dependencies(planted_defects simulate_${defect})
  add_test(NAME ${defect}_patch_applies COMMAND patch --dry-run --force ${source} ${patch})
endforeach()
