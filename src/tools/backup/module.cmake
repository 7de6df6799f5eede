target_link_libraries(sitelog_backup PRIVATE absl::time)
