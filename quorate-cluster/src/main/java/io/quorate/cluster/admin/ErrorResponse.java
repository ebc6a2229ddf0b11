package io.quorate.cluster.admin;

import io.quorate.base.OperationException;

/** The body of every admin API response whose status is not 200. */
public record ErrorResponse(OperationException.Kind kind, String error) {}
