# mypy: disable-error-code="var-annotated, attr-defined"
"""Billing over HTTP, with Django. `PGHOST` and the like lead to `amalgam postgres`.

gunicorn billing_django:app
"""

import os

from django.conf import settings
from django.core.wsgi import get_wsgi_application
from django.db import models
from django.http import HttpRequest, HttpResponse, JsonResponse
from django.shortcuts import get_object_or_404
from django.urls import path
from django.views.decorators.http import require_GET, require_POST

from amalgam.django import joined

PRICE = 10

DATABASE = {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
settings.configure(
    DATABASES={"default": DATABASE | {"ATOMIC_REQUESTS": True}},
    MIDDLEWARE=["amalgam.django.Join"],
    ROOT_URLCONF=__name__,
    ALLOWED_HOSTS=["localhost", "127.0.0.1"],
)
app = get_wsgi_application()


class Account(models.Model):
    customer = models.TextField(primary_key=True)
    balance = models.BigIntegerField()

    class Meta:
        app_label, db_table = "billing", "accounts"


class Invoice(models.Model):
    number = models.BigIntegerField(primary_key=True)
    account = models.ForeignKey(Account, models.PROTECT, db_column="customer")
    sku = models.TextField()
    crates = models.BigIntegerField()

    class Meta:
        app_label, db_table = "billing", "invoices"


@require_POST
@joined
def charge(_: HttpRequest, number: int, customer: str, sku: str, crates: int) -> HttpResponse:
    account = get_object_or_404(Account.objects.select_for_update(), pk=customer)
    account.balance -= crates * PRICE
    account.save()
    Invoice.objects.create(number=number, account=account, sku=sku, crates=crates)
    return HttpResponse(str(account.balance))


@require_GET
@joined
def invoice(_: HttpRequest, number: int) -> HttpResponse:
    found = get_object_or_404(Invoice, pk=number)
    return JsonResponse({"sku": found.sku, "balance": found.account.balance})


urlpatterns = [
    path("charge/<int:number>/<customer>/<sku>/<int:crates>", charge),
    path("invoices/<int:number>", invoice),
]
