package io.quorate.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** A function of the C library that returns {@code int}, for hints that a program is correct without. */
final class LinuxFunction {
    static final LinuxFunction OPEN = new LinuxFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final LinuxFunction CLOSE = new LinuxFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    // The flags of OPEN.
    static final int READ_ONLY = 0;
    static final int WRITE_ONLY = 1;

    private final String name;
    private final @Nullable MethodHandle handle;

    LinuxFunction(String name, FunctionDescriptor descriptor) {
        this.name = name;
        Linker linker = Linker.nativeLinker();
        handle = linker.defaultLookup()
                .find(name)
                .filter(_ -> "Linux".equals(System.getProperty("os.name")))
                .map(address -> linker.downcallHandle(address, descriptor)
                        .asSpreader(Object[].class, descriptor.argumentLayouts().size()))
                .orElse(null);
    }

    /** Returns the function's result, or -1 on another operating system. */
    int call(Object... arguments) {
        try {
            return handle == null ? -1 : (int) handle.invokeExact(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + name, e);
        }
    }
}
