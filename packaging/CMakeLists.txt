include(GNUInstallDirs)
install(TARGETS interlock)
install(FILES interlock.service DESTINATION lib/systemd/system)
install(FILES interlock.sysusers DESTINATION lib/sysusers.d RENAME interlock.conf)
# The manual, and each file that it links to, at the same relative path as in the repository.
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md alerts.yml TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples
                  ${PROJECT_SOURCE_DIR}/journal
        TYPE DOC USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
install(FILES alerts.yml DESTINATION ${CMAKE_INSTALL_DOCDIR}/packaging)
install(FILES ${PROJECT_SOURCE_DIR}/tools/packages.txt ${PROJECT_SOURCE_DIR}/tools/schema.sql
        DESTINATION ${CMAKE_INSTALL_DOCDIR}/tools)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/tools/workloads DESTINATION ${CMAKE_INSTALL_DOCDIR}/tools)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Interlock project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Serializable database for sites that are far apart")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers, tzdata")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS postgresql-client)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
