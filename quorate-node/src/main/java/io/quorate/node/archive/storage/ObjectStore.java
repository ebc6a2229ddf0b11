package io.quorate.node.archive.storage;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Named byte arrays. Names are relative, with slashes. Methods block, are thread-safe, and throw {@link OperationException}. */
public interface ObjectStore extends AutoCloseable {
    /** The first object of a store. A directory without it is taken for an empty mount point, and is not written. */
    String DESCRIPTOR_NAME = "descriptor";

    /** Opens the part of an archive that belongs to {@code group}, without contacting it. */
    static ObjectStore open(ArchiveAccess access, String group) {
        String location = access.location();
        if (location.startsWith(ArchiveAccess.S3_SCHEME) && access.s3() != null) {
            return new S3Store(location, group, access.s3());
        }
        if (!location.startsWith("/")) {
            throw OperationException.ofInvalidInput(
                    "invalid archive location '%s': expected an absolute directory, or s3://BUCKET/PREFIX with S3 options"
                            .formatted(location));
        }
        return new DirectoryStore(Path.of(location, group));
    }

    /** Creates or replaces an object, atomically and durably. */
    void putObject(String name, byte[] content);

    byte @Nullable [] findObject(String name);

    /** Passes the name of every object under {@code directory}, which is empty or ends with a slash, in any order. */
    void listObjects(String directory, Consumer<String> visitor);

    /** Ignores names that have no object. */
    void deleteObjects(List<String> names);

    @Override
    default void close() {}
}
