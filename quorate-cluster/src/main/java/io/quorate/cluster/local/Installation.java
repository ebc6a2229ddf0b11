package io.quorate.cluster.local;

import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Locates the files of the running release or build, which are beside its jar. */
final class Installation {
    private static final Path CODE_LOCATION = Path.of(URI.create(Installation.class
            .getProtectionDomain()
            .getCodeSource()
            .getLocation()
            .toString()));

    private Installation() {}

    /** Prefers the jar, whose manifest lists the libraries, to the longer class path of a test runner. */
    static String getClassPath() {
        return Files.isRegularFile(CODE_LOCATION) ? CODE_LOCATION.toString() : System.getProperty("java.class.path");
    }

    static boolean isOwnJar(String classPath) {
        return Files.isRegularFile(CODE_LOCATION) && classPath.equals(CODE_LOCATION.toString());
    }

    /** Returns the class-data archive that {@code bin/quorate} has created for this jar, if there is one. */
    static Optional<File> findClassArchive() {
        File archive = CODE_LOCATION.resolveSibling("quorate.jsa").toFile();
        boolean current = Files.isRegularFile(CODE_LOCATION)
                && archive.length() > 0
                && archive.lastModified() == CODE_LOCATION.toFile().lastModified();
        return current ? Optional.of(archive) : Optional.empty();
    }

    /** A library that is not in this directory is extracted from its jar. */
    static Path getNativeLibraryDirectory() {
        return CODE_LOCATION.resolveSibling("lib/native");
    }
}
