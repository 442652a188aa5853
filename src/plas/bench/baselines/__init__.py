"""Published policies, reimplemented for comparison on the same engines."""
