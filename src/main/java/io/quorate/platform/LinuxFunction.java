package io.quorate.platform;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** A function of the C library that returns {@code int}, for hints that a program is correct without. */
final class LinuxFunction {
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
