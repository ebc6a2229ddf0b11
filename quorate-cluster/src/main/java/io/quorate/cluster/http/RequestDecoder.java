package io.quorate.cluster.http;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Json;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Decodes request bodies into records, so that handlers see null only in components that are {@code @Nullable}. */
final class RequestDecoder {
    private RequestDecoder() {}

    static <T> T decodeBody(byte[] body, Class<T> type) {
        if (type == Empty.class) {
            return type.cast(Empty.INSTANCE);
        }
        try {
            T request = Json.MAPPER.readValue(body, type);
            requireValue("body", request);
            return request;
        } catch (JacksonException e) {
            throw OperationException.ofInvalidInput("invalid request body: " + e.getOriginalMessage());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("request type " + type.getName() + " must be public", e);
        }
    }

    private static void requireValue(String name, @Nullable Object value) throws ReflectiveOperationException {
        if (value == null) {
            throw OperationException.ofInvalidInput("invalid request: " + name + " is missing");
        }
        if (value instanceof List<?> elements) {
            for (Object element : elements) {
                requireValue("an element of " + name, element);
            }
        } else if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                    requireValue(component.getName(), component.getAccessor().invoke(value));
                }
            }
        }
    }
}
