// Lets a module that has no source file yet link.
