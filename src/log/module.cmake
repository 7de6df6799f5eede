target_link_libraries(sitelog_log PUBLIC absl::inlined_vector absl::strings)
