from django.db import models


class Account(models.Model):
    owner = models.ForeignKey("auth.User", models.CASCADE)
    number = models.CharField(max_length=34, unique=True)
    balance = models.DecimalField(max_digits=18, decimal_places=2, default=0)
    viewers = models.ManyToManyField("auth.Group")

    class Meta:
        constraints = [models.CheckConstraint(check=models.Q(balance__gte=0), name="no_overdraft")]


class Entry(models.Model):
    account = models.ForeignKey(Account, models.CASCADE)
    amount = models.BigIntegerField()
    details = models.JSONField(default=dict)
    term = models.DurationField(null=True)

    class Meta:
        indexes = [models.Index(fields=["-amount"], condition=models.Q(amount__gt=9), name="large")]
