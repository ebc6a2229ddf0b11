package io.quorate.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.ErrorResponse;
import io.quorate.cluster.admin.Json;

/** An HTTP response. */
public record WebResponse(int status, String contentType, byte[] body) {
    public static WebResponse ofText(int status, String text) {
        return new WebResponse(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }

    public static WebResponse ofJson(int status, Object value) {
        return new WebResponse(status, "application/json", Json.MAPPER.writeValueAsBytes(value));
    }

    public static WebResponse ofError(OperationException.Kind kind, String message) {
        return ofJson(kind.getHttpStatus(), new ErrorResponse(kind, message));
    }
}
